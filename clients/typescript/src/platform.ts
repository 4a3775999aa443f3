// What both Node and browsers can do, by Node's faster way where there is one.

interface Buffers {
  byteLength(text: string): number;
  from(bytes: Uint8Array): { toString(encoding: "base64"): string };
}

const buffers = (globalThis as { Buffer?: Buffers }).Buffer;

/** A wall clock that gains more than this between two readings is taken to have counted a sleep. */
const JUMP_MS = 100;
let wallLead = Number.POSITIVE_INFINITY;
let sleptMs = 0;

/** Milliseconds that never go back. Unlike `performance.now`, they go on while the machine sleeps. */
export function now(): number {
  // The wall clock is read between two others, so that a pause of this process never looks like a sleep.
  const before = performance.now();
  const wall = Date.now();
  const after = performance.now();
  const gainedMs = wall - after - wallLead;
  sleptMs += gainedMs > JUMP_MS ? gainedMs : 0;
  wallLead = wall - before;
  return after + sleptMs;
}

export function sleep(ms: number, cutShort?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const timer = setTimeout(resolve, ms);
    cutShort?.addEventListener("abort", () => resolve(clearTimeout(timer)));
  });
}

/** A page that came over plain HTTP has no `randomUUID`. */
export function randomId(): string {
  return (
    crypto.randomUUID?.() ??
    Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => byte.toString(16).padStart(2, "0")).join("")
  );
}

/** Spoils what no header can hold, so that a node judges the text as it does any other that is damaged. */
export function forHeader(text: string): string {
  return text.replace(/[^ -~]/g, "?");
}

export function utf8Length(text: string): number {
  return buffers ? buffers.byteLength(text) : new TextEncoder().encode(text).length;
}

export function base64(bytes: Uint8Array): string {
  return buffers
    ? buffers.from(bytes).toString("base64")
    : btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));
}

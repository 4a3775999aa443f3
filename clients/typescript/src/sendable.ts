// What JSON would silently turn into null, into {}, or into a part of itself.

/** Throws unless JSON holds all of a value. Its own members are checked when their turn comes. */
export function requireSendable(value: unknown, key: string): void {
  const problem = problemOf(value);
  if (problem !== undefined) {
    throw unsendable(key, problem);
  }
}

export function unsendable(key: string, problem: string): TypeError {
  return new TypeError(`${key === "" ? "the argument" : `"${key}" in the argument`} cannot be sent: ${problem}`);
}

function problemOf(value: unknown): string | undefined {
  if (typeof value === "function" || typeof value === "symbol") {
    return `it is a ${typeof value}`;
  }
  if (typeof value !== "object" || value === null) {
    return undefined;
  }
  if (Array.isArray(value)) {
    return value.includes(undefined) ? "it has a hole or an undefined item. Write null for no value" : undefined;
  }
  const prototype: object | null = Object.getPrototypeOf(value);
  if (prototype === null || prototype === Object.prototype) {
    return undefined;
  }
  const kind = Object.prototype.toString.call(value).slice("[object ".length, -1);
  const hidden = kind === "Object" ? hiddenMemberOf(value) : `contents of this ${kind}`;
  return hidden && `JSON does not see the ${hidden}. Send a plain object, or give its class a toJSON method`;
}

/** A class may keep its state in private fields. That shows only in its getters, or in having methods and no visible field. */
function hiddenMemberOf(instance: object): string | undefined {
  const visible = Object.keys(instance);
  // The last prototype is Object's own, perhaps that of another realm.
  for (let from = Object.getPrototypeOf(instance); Object.getPrototypeOf(from); from = Object.getPrototypeOf(from)) {
    for (const [name, { get, value }] of Object.entries(Object.getOwnPropertyDescriptors(from))) {
      if (name !== "constructor" && !visible.includes(name)) {
        if (get || typeof value !== "function") {
          return `inherited member ${name}`;
        }
        if (visible.length === 0) {
          return `state behind the method ${name}`;
        }
      }
    }
  }
  return Symbol.iterator in instance ? "items of this iterable" : undefined;
}

// What JSON would silently turn into null, into {}, or into a part of itself.

interface Inherited {
  readonly properties: string[];
  method?: string;
  privateField?: string | undefined;
}

/** Only a class's source shows such a field, as `this.#cents`, or as the helper that TypeScript writes for older targets. */
const PRIVATE_FIELD = /\bthis\.(#[\p{ID_Continue}$]+)(?![\p{ID_Continue}$(])|__classPrivateFieldSet\(this, (\w+)/u;

/** By prototype. To look again for each instance would double the time of a load. */
const INHERITED = new WeakMap<object, Inherited>();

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
  const hidden = kind === "Object" ? hiddenMemberOf(value, prototype) : `contents of this ${kind}`;
  return hidden && `JSON does not see the ${hidden}. Send a plain object, or give its class a toJSON method`;
}

/** A class may keep its state in private fields, or elsewhere behind its getters and methods. */
function hiddenMemberOf(instance: object, prototype: object): string | undefined {
  const { properties, method, privateField } = membersOf(prototype);
  if (privateField !== undefined) {
    return `private field ${privateField}`;
  }
  const visible = Object.keys(instance);
  const unseen = properties.find((name) => !visible.includes(name));
  if (unseen !== undefined) {
    return `inherited member ${unseen}`;
  }
  if (method !== undefined && visible.length === 0) {
    return `state behind the method ${method}`;
  }
  return Symbol.iterator in instance ? "items of this iterable" : undefined;
}

function membersOf(prototype: object): Inherited {
  let members = INHERITED.get(prototype);
  if (members === undefined) {
    members = { properties: [] };
    // The last prototype is Object's own, perhaps that of another realm.
    for (let from = prototype; Object.getPrototypeOf(from); from = Object.getPrototypeOf(from)) {
      for (const [name, { value }] of Object.entries(Object.getOwnPropertyDescriptors(from))) {
        if (typeof value !== "function") {
          members.properties.push(name);
        } else if (name !== "constructor") {
          members.method = name;
        } else {
          const [, own, compiled] = PRIVATE_FIELD.exec(Function.prototype.toString.call(value)) ?? [];
          members.privateField ??= own ?? compiled;
        }
      }
    }
    INHERITED.set(prototype, members);
  }
  return members;
}

/**
 * An object whose keys come in the order of these entries. JavaScript lists keys that look like array indexes first, and
 * ascending, so where that would differ this is a proxy.
 */
export function ordered(entries: readonly (readonly [string, unknown])[]): Record<string, unknown> {
  const plain = Object.fromEntries(entries);
  if (Object.keys(plain).every((key, place) => key === entries[place]?.[0])) {
    return plain;
  }
  const keys = new Set<string | symbol>(entries.map(([key]) => key));
  return new Proxy(plain, {
    ownKeys: () => [...keys],
    defineProperty: (target, key, value) => {
      const defined = Reflect.defineProperty(target, key, value);
      if (defined) {
        keys.add(key);
      }
      return defined;
    },
    deleteProperty: (target, key) => {
      const deleted = Reflect.deleteProperty(target, key);
      if (deleted) {
        keys.delete(key);
      }
      return deleted;
    },
  });
}

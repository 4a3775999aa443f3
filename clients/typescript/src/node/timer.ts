/**
 * A timer that first lets the sockets be read. Node runs timers before that, so a busy process would give up on replies
 * that came in time. Returns what cancels it.
 */
export function afterReading(ms: number, expire: () => void): () => void {
  let immediate: NodeJS.Immediate | undefined;
  const timer = setTimeout(() => {
    immediate = setImmediate(expire);
  }, ms);
  return () => {
    clearTimeout(timer);
    clearImmediate(immediate);
  };
}

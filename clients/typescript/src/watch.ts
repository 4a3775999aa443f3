import type { CallError } from "./error.js";
import { stringify } from "./json.js";
import { now } from "./platform.js";
import { type ErrorBody, errorOf, refusalOf, type Token } from "./transport.js";

/** A read to watch. */
export type Watched = readonly [service: string, method: string, argument?: unknown];

export interface WatchOptions {
  /** The time for the first answer. The default is 10 s. After that answer, a watch never gives up on the cluster. */
  readonly deadlineMs?: number;
  /** Ends the watch, and so the loop over it, with no error. */
  readonly signal?: AbortSignal;
}

/** What a watched read now gives: its result, or its refusal, such as `rejected`. Either may follow the other. */
export type Live<R> = {
  /** Whether the cluster has stopped vouching for it. It was true at its token's frame, and may have changed since. */
  readonly stale: boolean;
  readonly token: Token;
  /** The height of each group that the read used. */
  readonly heights: Readonly<Record<string, number>>;
} & ({ readonly result: R; readonly error?: undefined } | { readonly result?: undefined; readonly error: CallError });

/** One read's part of an event. */
export interface Pushed {
  readonly result?: unknown;
  readonly error?: ErrorBody;
  readonly heights?: Record<string, number>;
}

type State = readonly Live<unknown>[];

/** The reads of one iterator. It holds only their latest state, so a slow loop skips the states between. */
export class Watch {
  /** Each read as the node takes it. */
  readonly reads: readonly string[];
  readonly #whenEnded: (() => void)[] = [];
  #pushed: readonly Pushed[] = [];
  #state: State | undefined;
  #given: State | undefined;
  #waiting: (() => void)[] = [];
  #freshUntil = 0;
  #ended = false;
  #failure: CallError | undefined;

  constructor(reads: readonly Watched[]) {
    this.reads = reads.map(([service, method, argument = null]) => stringify({ service, method, argument }));
  }

  get isAnswered(): boolean {
    return this.#state !== undefined;
  }

  get hasEnded(): boolean {
    return this.#ended;
  }

  whenEnded(action: () => void): void {
    this.#whenEnded.push(action);
  }

  /**
   * @param pushed has no answer for a read that is unchanged
   * @param mayRepeat whether this is a stream's first event, which has every answer, changed or not
   */
  hear(pushed: readonly (Pushed | undefined)[], token: Token, mayRepeat: boolean, freshUntil: number): void {
    const answers = pushed.map((answer, place) => {
      const held = this.#pushed[place];
      return held && (!answer || (mayRepeat && isSame(held, answer))) ? held : (answer as Pushed);
    });
    const stale = now() >= freshUntil;
    this.#freshUntil = freshUntil;
    if (this.#state?.[0]?.stale !== stale || answers.some((answer, place) => answer !== this.#pushed[place])) {
      this.#pushed = answers;
      this.#show(answers.map((answer) => liveOf(answer, token, stale)));
    }
  }

  goStale(): void {
    if (this.#state?.[0]?.stale === false) {
      this.#show(this.#state.map((live) => ({ ...live, stale: true })));
    }
  }

  end(failure?: CallError): void {
    if (!this.#ended) {
      this.#ended = true;
      this.#failure = failure;
      for (const action of this.#whenEnded) {
        action();
      }
      this.#wake();
    }
  }

  /** The state once it is not the one last given. Undefined after the end, whose failure is thrown once. */
  async next(): Promise<State | undefined> {
    while (!this.#ended && this.#state === this.#given) {
      await new Promise<void>((wake) => this.#waiting.push(wake));
    }
    const failure = this.#failure;
    this.#failure = undefined;
    if (failure) {
      throw failure;
    }
    if (now() >= this.#freshUntil) {
      // A loop that has kept the thread busy has kept the timer from saying so.
      this.goStale();
    }
    this.#given = this.#state;
    return this.#ended ? undefined : this.#state;
  }

  /** It begins at the first `next`. Not a generator, whose `return` would wait for the next change. */
  iterator<T>(begin: () => void, view: (state: State) => T): AsyncIterableIterator<T> {
    let begun = false;
    const iterator: AsyncIterableIterator<T> = {
      [Symbol.asyncIterator]: () => iterator,
      next: async () => {
        if (!begun && !this.#ended) {
          begin();
          begun = true;
        }
        const state = await this.next();
        return state ? { done: false, value: view(state) } : { done: true, value: undefined };
      },
      return: async () => {
        this.end();
        return { done: true, value: undefined };
      },
    };
    return iterator;
  }

  #show(state: State): void {
    this.#state = state;
    this.#wake();
  }

  #wake(): void {
    for (const wake of this.#waiting.splice(0)) {
      wake();
    }
  }
}

function isSame(one: Pushed, other: Pushed): boolean {
  return stringify(one.error) === stringify(other.error) && stringify(one.result) === stringify(other.result);
}

function liveOf({ result, error, heights = {} }: Pushed, token: Token, stale: boolean): Live<unknown> {
  return { ...(error ? { error: errorOf(refusalOf(error)) } : { result }), stale, token, heights };
}

import type http from "node:http";
import type { Socket } from "node:net";

export const TICKET = "stillframe-ticket";
/** For this long, an address that gave no ticket is asked for none. */
const PROXY_MS = 600_000;
const MISDIRECTED = 421;

/**
 * The tickets that nodes have given. Each is good for one request on the connection that it came by, so a proxy cannot
 * make a second try of that request run.
 */
export class Tickets {
  readonly #held = new WeakMap<Socket, { origin: string; ticket: string }>();
  readonly #proxyUntil = new Map<string, number>();

  areGivenBy(origin: string): boolean {
    return (this.#proxyUntil.get(origin) ?? 0) <= performance.now();
  }

  /** Hears of a reply that should have brought one. A node gives none either for a head that it cannot read, such as one that is too long. */
  gaveNone(origin: string, status: number | undefined, isVerdict: boolean): void {
    if (!isVerdict || status === MISDIRECTED) {
      this.#proxyUntil.set(origin, performance.now() + PROXY_MS);
    }
  }

  /** Whether the connection that the agent would use next has one. */
  isAtHand(origin: string, agent: http.Agent): boolean {
    return Object.values(agent.freeSockets).some((sockets) => {
      const next = sockets?.at(-1);
      return next !== undefined && !next.destroyed && this.#held.get(next)?.origin === origin;
    });
  }

  /** Gives a request its connection's ticket, or has it ask for one. The result tells whether a node took a ticket. */
  spend(origin: string, request: http.ClientRequest, socket: Socket) {
    const spent = this.#held.get(socket)?.ticket;
    this.#held.delete(socket);
    request.setHeader(TICKET, spent ?? "new");
    return ({ headers, statusCode }: http.IncomingMessage, isVerdict: boolean): boolean => {
      const ticket = /^ticket=(.+)$/.exec(`${headers["keep-alive"]}`)?.[1];
      if (ticket === undefined) {
        this.gaveNone(origin, statusCode, spent !== undefined && isVerdict);
        return false;
      }
      this.#held.set(socket, { origin, ticket });
      return spent !== undefined;
    };
  }
}

/** The tickets of one shared connection. The node gives the first, and takes any of its name whose count is higher than the last. */
export class StreamTickets {
  readonly #name: string;
  #count: number;

  private constructor(name: string, count: number) {
    this.#name = name;
    this.#count = count;
  }

  /** Undefined unless a node has given `first`. */
  static from(first: unknown): StreamTickets | undefined {
    const [, name, count] = /^([\w-]{1,64}\.)(\d{1,14})$/.exec(`${first}`) ?? [];
    return name === undefined ? undefined : new StreamTickets(name, Number(count));
  }

  /** Their requests must leave in this order. A node's reply has the receipt if it has taken the ticket. */
  take(): { text: string; receipt: string } {
    return { text: this.#name + this.#count++, receipt: this.#name + this.#count };
  }
}

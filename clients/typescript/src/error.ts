/** Why a call has no result. With any code but `outcome_unknown`, an update has changed nothing. */
export type Code =
  | "too_deep"
  | "cycle"
  | "over_budget"
  | "deadline"
  | "unavailable"
  | "overloaded"
  | "bad_token"
  | "bad_request"
  | "not_found"
  | "unauthorized"
  | "conflict"
  | "rejected"
  | "service_error"
  | "outcome_unknown"
  | "stopped";

/** A call that has no result, after any retries. */
export class CallError extends Error {
  override readonly name = "CallError";

  /** The code that the application gave its `Rejected`, such as `sold_out`. */
  readonly rejectionCode: string | undefined;

  /**
   * @param code a newer cluster may send one that is not listed
   * @param reason the message without the code. For `rejected`, it is what the application said
   * @param idempotencyKey the key under which an update was sent
   */
  constructor(
    readonly code: Code,
    readonly reason: string,
    readonly idempotencyKey?: string,
    options?: ErrorOptions & { rejectionCode?: string | undefined },
  ) {
    super(`${code}: ${reason}`, options);
    this.rejectionCode = options?.rejectionCode;
  }
}

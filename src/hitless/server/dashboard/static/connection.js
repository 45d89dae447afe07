// Polls one server, and all of them while that one fails or is late.

const POLL_INTERVAL_MS = 1000;
const FAILOVER_AGE_MS = 2000;
const RETRY_AGE_MS = 1900; // Within READ_TIMEOUT_MS, a browser's six connections suffice.
const STALE_AGE_MS = 2500;
const READ_TIMEOUT_MS = 10000;
const COMMAND_TIMEOUT_MS = 70000;

export class RequestError extends Error {
  // `code` is the API's, or "no_answer".
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

// A format character such as U+202E would reorder the text around it.
function escapeControls(_key, value) {
  if (typeof value !== "string" || /^[ -~]*$/.test(value)) return value;
  const escape = (character) => `\\u${character.codePointAt(0).toString(16).padStart(4, "0")}`;
  return value.replace(/\s/g, " ").replace(/\p{C}/gu, escape);
}

// The monotonic clock stops while a laptop sleeps, and the wall clock can step back.
const readClocks = () => [performance.now(), Date.now()];

export class Connection {
  origin = location.origin; // Of the server in use.
  snapshot = null;
  errors = new Map(); // By origin, since its last answer.
  #token;
  #listener;
  #requestedAt = readClocks(); // Of `snapshot`.
  #pendingSince = new Map(); // By origin: the start of its latest request, while that is unanswered.
  #requestCount = 0;
  #snapshotIndex = 0;
  #timer;
  #closing = new AbortController();

  // `listener` has the methods onSnapshot() and onError(origin, error).
  constructor(token, listener) {
    this.#token = token;
    this.#listener = listener;
    this.#timer = setInterval(() => this.poll(), POLL_INTERVAL_MS);
    this.poll();
  }

  get ageMs() {
    return Math.max(...readClocks().map((time, index) => time - this.#requestedAt[index]));
  }

  get isStale() {
    return this.ageMs >= STALE_AGE_MS;
  }

  get isClosed() {
    return this.#closing.signal.aborted;
  }

  // The page's own server is listed separately if it was opened under another name.
  get servers() {
    const servers = Object.entries(this.snapshot?.servers ?? {});
    const hasOwn = servers.some(([, origin]) => origin === location.origin);
    return hasOwn ? servers : [[location.host, location.origin], ...servers];
  }

  close() {
    clearInterval(this.#timer);
    this.#closing.abort();
  }

  poll() {
    const hasFailed = this.errors.has(this.origin) || this.ageMs >= FAILOVER_AGE_MS;
    const origins = hasFailed ? this.servers.map(([, origin]) => origin) : [this.origin];
    for (const origin of origins) {
      // A server may have become the leader while it still forwards a request to a hung one.
      const pendingMs = performance.now() - (this.#pendingSince.get(origin) ?? -Infinity);
      if (pendingMs >= RETRY_AGE_MS) this.#pollServer(origin);
    }
  }

  // With `body`, the request is a command or a slow read. It goes to one server, and is never repeated.
  async sendRequest(path, body, origin = this.origin) {
    let response, reply;
    try {
      response = await fetch(`${origin}/v1/dashboard${path}`, {
        method: body ? "POST" : "GET",
        headers: { Authorization: `Bearer ${this.#token}`, ...(body && { "Content-Type": "application/json" }) },
        body: body && JSON.stringify(body),
        cache: "no-store",
        signal: AbortSignal.any([this.#closing.signal, AbortSignal.timeout(body ? COMMAND_TIMEOUT_MS : READ_TIMEOUT_MS)]),
      });
      reply = JSON.parse(await response.text(), escapeControls);
    } catch {
      const cause = response ? `an unreadable answer (status ${response.status})` : "no answer";
      throw new RequestError("no_answer", cause);
    }
    if (!response.ok) throw new RequestError(reply.code, reply.message);
    return reply;
  }

  async #pollServer(origin) {
    const [index, requestedAt] = [++this.#requestCount, readClocks()];
    this.#pendingSince.set(origin, requestedAt[0]);
    try {
      const snapshot = await this.sendRequest("", undefined, origin);
      if (!snapshot.servers) throw new RequestError("outdated", "the leader runs an older hitless; open its own page");
      this.errors.delete(origin);
      if (index < this.#snapshotIndex || this.isClosed) return;
      [this.snapshot, this.origin, this.#snapshotIndex, this.#requestedAt] = [snapshot, origin, index, requestedAt];
      this.#listener.onSnapshot();
    } catch (error) {
      if (!(error instanceof RequestError)) throw error;
      if (index < this.#snapshotIndex || this.isClosed) return;
      this.errors.set(origin, error);
      this.#listener.onError(origin, error);
    } finally {
      if (this.#pendingSince.get(origin) === requestedAt[0]) this.#pendingSince.delete(origin);
    }
  }
}

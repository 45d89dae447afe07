# An abandoned save could overwrite a driver's document

**Found by** reading, in the audit of autocommitted writes.

**Symptom.** With the first UPDATE delayed in the server, it replaced a later, confirmed save. That can lose cordons,
the version and schema attempts.

**Cause.** `DocumentStore._save` was one autocommitted statement, which runs even after its client has gone.

**Fix.** It is a transaction. The COMMIT is sent only once the row is locked, so a later save either precedes an UPDATE
that never commits, or waits for the outcome.

**Cost.** One more round trip for each save.

**Test.** `tests/drivers/test_document_store.py`.

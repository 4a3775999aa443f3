# Bug 28: the Java client took Jackson's view of a record

- **Found by** the tester of the clients and HTTP (a model), on 0.2.0.
- **How it showed.** A `@JsonIgnore` component was stored as null, a renamed 1990 was read as 0, an overridden accessor turned 250 into
  750, and a default getter made a record unsendable.
- **Cause.** Records went through Jackson's bean rules and annotations. A node goes by fields.
- **Fix.** Records, enums and sealed interfaces have their own readers and writers, which go by fields and names. Annotations apply only to
  other classes. A caller's own record may have used an annotation to find a field under another name, and would now have read zero, so a
  missing field that has such an annotation is an error. Nothing is buffered in the search for a subtype's name, which had rounded a float
  twice.
- **Test.** `OwnRecordsTest`, 19 of whose cases failed without the fix. The scripts are `java-obeys-annotations`, `java-sends-accessor` and
  `java-default-method`.
- **Cost.** A record or enum that relied on annotations to match a service must be renamed, or become a class. A named module must open the
  package of its records.

# Generated TypeScript types

A TypeScript call named its method in a string, and its result in a cast, so a mistake showed only at run time. `stillframe types`
now turns `/v1/openapi.json` into types.

| Choice | Instead of | Why |
|---|---|---|
| Reading the OpenAPI document | Reading a jar | It says what is deployed, and what one key may call. The codecs describe themselves once |
| A generator of its own | A general one for OpenAPI | The types must be what this client gives and takes: a `long` may be a `bigint`, and a map may be sent as a `Map` |
| Types only, behind `client.typed<Api>()` | Generated methods, or a type parameter on the client | There is no generated code to keep in step, and `read<R>(…)` compiles as before |
| A `Result` and an `Argument` type for each record | One type | A result has every field. An argument may leave out all but the primitives |
| `null` in every reference's type | Assuming none | Java declares nothing here, so leaving it out would be a guess |

`ClientsTest` generates the types of an application with each kind of value, runs right calls through them, and has `tsc` refuse 17
wrong uses. `load` and `follow` are not checked by them.

// Passes each line of a file through the client's JSON, in place.
import { readFileSync, writeFileSync } from "node:fs";
import { parse, stringify } from "../src/json.js";

const file = process.argv[2] ?? "";
const lines = readFileSync(file, "utf8").trimEnd().split("\n");
writeFileSync(file, lines.map((line) => stringify(parse(line))).join("\n"));

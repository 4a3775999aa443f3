package dev.stillframe.core.proof;

import dev.stillframe.core.call.Answer;
import dev.stillframe.core.call.Heights;
import dev.stillframe.core.call.Request;
import dev.stillframe.core.chain.Reading;
import dev.stillframe.core.chain.Terms;
import java.util.List;

/** An answer that wants a proof, with all that its read saw. */
public record Proven(Request request, Terms terms, Heights heights, List<Reading> readings, Answer answer) {}

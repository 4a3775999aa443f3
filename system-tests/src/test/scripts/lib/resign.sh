# resign ANSWER NODE=KEY_FILE...: prints a proven answer of one group, with a certificate of only these keys. The first also signs as the answering node.
# With EPOCH the certificate names that epoch in the place of its own, and with EPOCH=-1 the proof has format 2, which names none.
resign() {
  cat >"$WORK/Resign.java" <<'J'
import com.fasterxml.jackson.databind.*; import com.fasterxml.jackson.databind.node.*;
import dev.stillframe.core.reads.proof.*;
import java.io.File; import java.nio.file.*; import java.util.*;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
public class Resign {
  static int node(String signer) { return signer.charAt(4) - '0'; }
  static byte[] sign(String signer, byte[] statement) throws Exception {
    byte[] signature = new byte[64];
    Ed25519.sign(HexFormat.of().parseHex(Files.readString(Path.of(signer.substring(6))).strip()), 0, statement, 0, statement.length, signature, 0);
    return signature;
  }
  public static void main(String[] args) throws Exception {
    JsonNode answer = new ObjectMapper().readTree(new File(args[0]));
    ObjectNode proof = answer.withObject("/proof"), group = answer.withObject("/proof/groups/0");
    byte[] cluster = proof.get("cluster").binaryValue();
    var shown = new Extract(group.get("height").asLong(), group.get("rows").binaryValue());
    long epoch = System.getenv("EPOCH") == null ? group.get("epoch").asLong() : Long.parseLong(System.getenv("EPOCH"));
    int format = epoch == Evidence.NO_EPOCH ? 2 : Proof.FORMAT;
    proof.put("format", format);
    if (format == 2) group.remove("epoch"); else group.put("epoch", epoch);
    var certificate = new ArrayList<Signature>();
    ArrayNode listed = group.putArray("certificate");
    for (String signer : List.of(args).subList(1, args.length)) {
      certificate.add(new Signature(node(signer), sign(signer, Signature.statement(format, cluster, 0, epoch, shown.digest(answer.get("frame").asLong())))));
      listed.addObject().put("node", signer.substring(0, 5)).put("signature", certificate.getLast().bytes());
    }
    JsonNode call = proof.get("call");
    var whole = new Proof(format, cluster, node(args[1]),
        new Proof.Call(call.get("service").asText(), call.get("method").asText(), call.get("argument").asText(), call.get("caller").asText()),
        List.of(new Evidence(0, epoch, shown, certificate)));
    proof.put("node", args[1].substring(0, 5)).put("signature", sign(args[1], whole.statement(answer.get("frame").asLong(), answer.get("token").asText())));
    System.out.println(answer);
  }
}
J
  "$JAVA_HOME/bin/java" -cp "$LIBS" "$WORK/Resign.java" "$@"
}

# prove NAME: saves a fresh proof of the service kv, and verifies NAME checks one
prove() { sf call read kv get 1 --proof --consistency fresh --deadline-ms 5000 --node g0-r0 >"$WORK/$1.json" || broken "no proof"; }
verifies() { sf verify "$WORK/$1.json" --app "$WORK/kv.jar" >"$WORK/$1.out" 2>&1; }

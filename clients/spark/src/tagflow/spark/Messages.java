package tagflow.spark;

import java.io.Serializable;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.TaskContext;
import org.apache.spark.network.shuffle.ExecutorDiskUtils;
import org.apache.spark.storage.BlockManagerId;

/** What executors and the driver tell each other over Spark's RPC. */
final class Messages {
  static final String ENDED = "the stage has ended";

  /** The key under which the driver tells a new executor whether maps may be kept. */
  static final String KEEPS = "keeps";

  private Messages() {}

  record StageAttempt(int stage, int attempt) implements Serializable {
    static StageAttempt of(TaskContext task) {
      return new StageAttempt(task.stageId(), task.stageAttemptNumber());
    }

    @Override
    public String toString() {
      return stage + "." + attempt;
    }
  }

  /** A coflow and the secret that lets this application use it. */
  record Coflow(String id, String key) implements Serializable {
    private static final SecureRandom RANDOM = new SecureRandom();

    static Coflow withNewKey(String id) {
      byte[] key = new byte[32];
      RANDOM.nextBytes(key);
      return new Coflow(id, HexFormat.of().formatHex(key));
    }

    @Override
    public String toString() {
      return id;
    }
  }

  /**
   * Where the daemon finds an executor's map outputs, and which Tagflow host that is.
   *
   * @param host null if none can send them, and then {@code trouble} says why
   * @param server the executor's own block server
   * @param service where stock shuffle fetches its outputs: the same, or a shuffle service
   */
  record Site(
      String executor,
      Integer host,
      String trouble,
      String[] dirs,
      int subDirs,
      Server server,
      Server service)
      implements Serializable {

    /** The fields of slices that name these pairs of files, which come without their endings. */
    Map<String, Object> files(Stream<String> names) {
      String prefix = StringUtils.getCommonPrefix(dirs);
      var files = names.map(n -> List.of(path(n + ".data", prefix), path(n + ".index", prefix)));
      return Map.of("prefix", prefix, "files", files.toList());
    }

    private String path(String name, String prefix) {
      return ExecutorDiskUtils.getFilePath(dirs, subDirs, name).substring(prefix.length());
    }
  }

  record Server(String host, int port) implements Serializable {
    static Server of(BlockManagerId id) {
      return new Server(id.host(), id.port());
    }
  }

  /**
   * @param hosts that no stage should use for now, each with the reason
   * @param doubted executors whose host may be lost, which will soon be known
   * @param lost executors that went with their host, each with the reason
   * @param stalled the IDs of coflows that no read should wait for, each with the reason
   * @param settled the IDs of coflows that have had all their flows saved for the patience
   */
  record Shunned(
      long version,
      Map<Integer, String> hosts,
      Set<String> doubted,
      Map<String, String> lost,
      Map<String, String> stalled,
      Set<String> settled)
      implements Serializable {
    static final Shunned NONE = new Shunned(0, Map.of(), Set.of(), Map.of(), Map.of(), Set.of());
  }

  /** The driver asks an executor to try some servers for so long. It answers with a testimony. */
  record Knock(long inquiry, Set<Server> servers, long seconds) implements Serializable {}

  record Testimony(long inquiry, boolean answered) implements Serializable {}

  /** Why a coflow can take no more flows. {@code host} is the one at fault, or null. */
  record Failure(Coflow coflow, String code, Integer host, String reason) implements Serializable {
    private static final String FULL = "too_large";

    static Failure full(Coflow coflow) {
      return new Failure(coflow, FULL, null, "it is full");
    }

    boolean isFull() {
      return host == null && code.equals(FULL);
    }
  }

  /**
   * An executor asks for a stage's coflow. The answer is a {@link Joined} or a {@link Declined}.
   *
   * @param partitions of the stage, which may have tasks for only some
   * @param shuffle that a task is reading. Null if none is yet, and then so is the answer unless
   *     the driver expects one to
   * @param failure of the coflow that the executor had, or null
   * @param sitesSeen {@link Joined#sitesVersion} of the executor's last answer
   */
  record Join(StageAttempt stage, int partitions, Integer shuffle, Failure failure, long sitesSeen)
      implements Serializable {}

  /**
   * @param joiner the executor numbers its batches with this and {@link Batch#firstNumber}
   * @param avoided hosts that have failed a coflow of this stage, each with the reason
   */
  record Joined(
      Coflow coflow,
      int joiner,
      Map<Integer, String> avoided,
      Shunned shunned,
      List<Site> changedSites,
      long sitesVersion)
      implements Serializable {}

  record Declined(String reason) implements Serializable {}

  /**
   * An executor asks which others have a pack. The answer is a {@link Packed}, or null for "ask
   * again".
   *
   * @param partitions as in {@link Join}
   */
  record FindPacks(Pack pack, int partitions) implements Serializable {}

  record Packed(Set<String> executors) implements Serializable {}

  /** {@code maps} are the IDs that the driver has for this executor, in ascending order. */
  record PackOrder(Pack pack, int partitions, long[] maps) implements Serializable {}

  enum PackState {
    UNDER_WAY,
    READY,
    FAILED
  }

  record PackReport(Pack pack, String executor, PackState state) implements Serializable {}

  record Discard(Pack pack) implements Serializable {}

  /**
   * An executor needs the disk space that the running stages' flows take on its host.
   *
   * @param lostTask it has already run out
   */
  record Crowded(int host, boolean lostTask) implements Serializable {}

  /** An executor has {@code seen} entries of an edition. The answer is a {@link Page}. */
  record ReadLedger(String executor, int shuffle, long edition, int seen) implements Serializable {}

  /** The rest of a ledger, or all of it if the edition is not the one that was asked for. */
  record Page(long edition, List<Ledger.Entry> entries) implements Serializable {}

  record LedgerChanged(int shuffle) implements Serializable {}

  /** An executor sends one each second, while its daemon answers and maps may be kept. */
  record Pulse(
      String executor,
      int host,
      int tasks,
      long freeBytes,
      long linkBytesPerSecond,
      boolean isDraining)
      implements Serializable {}

  /** A null {@code priority} is the tenant's usual one. The answer is a {@link Deposited}. */
  record DepositOrder(Deposit deposit, Site site, String label, Integer priority)
      implements Serializable {}

  /** {@code failure} is null if the deposit is complete. */
  record Deposited(Coflow coflow, Failure failure) implements Serializable {}

  /** A deposit has saved nothing for the patience. It may yet complete. */
  record Stalled(Coflow coflow) implements Serializable {}

  /** The tally is null if the rows could not be read back. */
  record Tallied(int shuffle, long map, Tally tally, long millis) implements Serializable {}

  /**
   * An executor asks whether a stage may read the outputs that Spark now lists. The answer is an
   * {@link Admitted}, a {@link Declined}, a {@link Missing}, or null for "ask again".
   */
  record Admit(StageAttempt stage, int shuffle) implements Serializable {}

  /** It holds for any list of the shuffle's outputs that has none of these. */
  record Admitted(Set<Long> superseded) implements Serializable {}

  /** A map was lost before it was kept, and must run again before anything reads its shuffle. */
  record Missing() implements Serializable {}

  /** A decommissioned executor has no more maps that can be kept. */
  record MayExit() implements Serializable {}

  /** What a task knows of a deposit that it cannot read. */
  enum Finding {
    /** Neither its own daemon nor another has given it so far. */
    UNREACHED,
    /** The same, for as long as stock shuffle waits for a host. */
    OVERDUE,
    /** Its own daemon has failed, and another says that the bytes are gone. */
    LOST,
    /** The bytes came as they were sent, and are no map's output. */
    CORRUPT
  }

  /** The answer comes once the driver has acted on it. */
  record Unreadable(StageAttempt stage, Deposit deposit, Finding finding, String reason)
      implements Serializable {}

  /**
   * Asks for the next {@link Piece} of a read that another process makes of its own daemon.
   *
   * @param helper the executor or driver that gave the last piece, or null for the first
   * @param flows the body of a read of many flows, or null for a read of one
   * @param holder the host that probably has them
   */
  record Relayed(
      UUID id, String reader, String helper, Coflow coflow, String suffix, Object flows, int holder)
      implements Serializable {
    Relayed from(String helper) {
      return new Relayed(id, reader, helper, coflow, suffix, flows, holder);
    }
  }

  record Piece(String helper, byte[] bytes, boolean isLast) implements Serializable {}

  /** A task has read some blocks by stock shuffle. */
  record FellBack(StageAttempt stage, String executor, String reason) implements Serializable {
    /** Whether the cause is that the driver took the stage to be over. */
    boolean afterRelease() {
      return reason.equals(ENDED) || reason.matches("(?s)(released|sealed|cancelled): .*");
    }
  }
}

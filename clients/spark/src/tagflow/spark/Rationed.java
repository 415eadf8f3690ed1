package tagflow.spark;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import tagflow.spark.Read.Block;

/**
 * Limits the reads that hold connections. Spark never says that it has left a read, as a join does
 * where its other side is empty, and one task can leave thousands. So the read that has been idle
 * longest gives its connections up, and makes new ones if it is used after all.
 */
final class Rationed implements Flows {
  private static final int HOLDERS_MAX = 256;

  /** Up to here a read asks for its flows before it is used, which takes more connections. */
  private static final int EARLY_HOLDERS_MAX = 32;

  /** The executor's, by when each last began a flow. */
  private static final Set<Rationed> HOLDERS = new LinkedHashSet<>();

  private final Flows flows;
  private final Lock inUse = new ReentrantLock();
  private volatile boolean holds;

  /** The flows must go on from the same byte after they are closed. */
  Rationed(Flows flows) {
    this.flows = flows;
    inUse.lock();
    try {
      if (hold() <= EARLY_HOLDERS_MAX) {
        flows.askEarly();
      }
    } finally {
      inUse.unlock();
    }
  }

  /** Gives the number of holders. */
  private int hold() {
    synchronized (HOLDERS) {
      HOLDERS.remove(this);
      for (var oldest = HOLDERS.iterator(); HOLDERS.size() >= HOLDERS_MAX && oldest.hasNext(); ) {
        if (oldest.next().restIfIdle()) {
          oldest.remove();
        }
      }
      HOLDERS.add(this);
      holds = true;
      return HOLDERS.size();
    }
  }

  private boolean restIfIdle() {
    if (!inUse.tryLock()) {
      return false;
    }
    try {
      holds = false;
      flows.close();
      return true;
    } finally {
      inUse.unlock();
    }
  }

  @Override
  public int next() throws Unserved {
    inUse.lock();
    try {
      hold();
      return flows.next();
    } finally {
      inUse.unlock();
    }
  }

  @Override
  public int read(byte[] into, int offset, int count) throws Unserved {
    inUse.lock();
    try {
      if (!holds) {
        hold();
      }
      return flows.read(into, offset, count);
    } finally {
      inUse.unlock();
    }
  }

  @Override
  public void noteUndecodable(Block block) {
    flows.noteUndecodable(block);
  }

  @Override
  public void close() {
    synchronized (HOLDERS) {
      HOLDERS.remove(this);
    }
    flows.close();
  }
}

package tagflow.spark;

import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.ShuffleBlockBatchId;
import org.apache.spark.storage.ShuffleBlockId;
import scala.Tuple2;
import tagflow.spark.Read.Block;

/**
 * Blocks by stock shuffle, decoded. An executor whose maps are kept may leave at any time, so if
 * its files fail, exactly the blocks that are left come another way.
 */
final class StockBlocks implements Iterator<InputStream> {
  private final Router router;
  private final List<Block> blocks;
  private final List<BlockId> given = new ArrayList<>();
  private final Iterator<Tuple2<BlockId, InputStream>> fetched;

  /** Null until stock shuffle has failed. */
  private Iterator<InputStream> rescued;

  /** {@code wholeMaps} is as for {@link Read#fetch}. */
  StockBlocks(Router router, List<Block> blocks, boolean wholeMaps) {
    this.router = router;
    this.blocks = blocks;
    fetched =
        router.read.unlessRescued(
            () -> router.read.fetch(blocks, wholeMaps),
            executor -> rescue(executor) ? Collections.emptyIterator() : null);
  }

  @Override
  public boolean hasNext() {
    return rescued == null ? fetched.hasNext() : rescued.hasNext();
  }

  @Override
  public InputStream next() {
    return rescued != null
        ? rescued.next()
        : router.read.unlessRescued(this::fetch, from -> rescue(from) ? rescued.next() : null);
  }

  private InputStream fetch() {
    var block = fetched.next();
    given.add(block._1());
    return block._2();
  }

  private boolean rescue(String executor) {
    Set<BlockId> done = new HashSet<>(given);
    for (BlockId id : given) {
      if (id instanceof ShuffleBlockBatchId run) {
        for (int partition = run.startReduceId(); partition < run.endReduceId(); partition++) {
          done.add(new ShuffleBlockId(run.shuffleId(), run.mapId(), partition));
        }
      }
    }
    List<Block> left = blocks.stream().filter(block -> !done.contains(block.id())).toList();
    if (router.goesWithout(executor, left)) {
      rescued = router.withoutPull(List.of(left), null);
    }
    return rescued != null;
  }
}

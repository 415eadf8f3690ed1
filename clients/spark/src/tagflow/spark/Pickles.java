package tagflow.spark;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Set;
import tagflow.spark.Tally.Summary;

/**
 * Counts the rows in a batch of a Python RDD, and hashes them as {@link Digests} does a JVM's,
 * without making their objects.
 *
 * <p>A batch spells an object that its rows share just once. Each reference to it counts as the
 * object, so that the sum does not depend on how the rows were batched.
 */
final class Pickles {
  /** Only a tuple or a frozen set has more values above one mark. Others come by the thousand. */
  private static final int LOOSE_MAX = 1 << 14;

  private static final int SHARED_MAX = 1 << 20;

  /**
   * PySpark's functions that make a class or a type variable again, each with the place of its ID
   * among their arguments, from the end. The ID is random if a task made the class.
   */
  private static final Map<String, Integer> MAKERS =
      Map.of("_make_skeleton_class", 2, "_make_skeleton_enum", 2, "_make_typevar", 1);

  /** These fill in what has been made, so a class counts by its contents. */
  private static final Set<String> FILLERS = Set.of("_class_setstate", "_function_setstate");

  private static final class Value {
    long digest;

    /** Of a string that may name such a function. */
    String text = "";

    /** Of a function, and of the result of a filler. */
    String function = "";
  }

  /** The values above a mark. The oldest are folded into digests, so a long tuple takes no memory. */
  private static final class Frame {
    final Deque<Value> loose = new ArrayDeque<>(4);
    int count;

    /** The folded items' digest in any order, and in their own. */
    long sum;

    long ordered;

    void push(Value value) {
      if (loose.size() == LOOSE_MAX) {
        fold(1);
      }
      loose.addLast(value);
    }

    /** Takes off the oldest item, of so many values. */
    void fold(int width) {
      long digest = 0;
      for (int part = 0; part < width; part++) {
        digest = Digests.mix(digest + loose.removeFirst().digest);
      }
      sum += digest;
      ordered = Digests.mix(ordered + digest);
      count++;
    }

    Frame foldAll(int width) {
      if (count > 0 && width > 1) {
        throw new IllegalArgumentException("too many pairs at once");
      }
      while (!loose.isEmpty()) {
        fold(width);
      }
      return this;
    }
  }

  private final Deque<Frame> below = new ArrayDeque<>();
  private Frame frame = new Frame();

  /** It holds only the values that are {@link #shared}. */
  private final List<Value> memo = new ArrayList<>();

  private final BitSet shared = new BitSet();
  private int rows;

  private Pickles(ByteBuffer in) {
    while (in.hasRemaining()) {
      int code = in.get() & 0xff;
      int at = skipArgument(code, in);
      if (code == 'h' || code == 'j') {
        shared.set(Objects.checkIndex(memoIndex(code, in, at), at));
      }
    }
    if (shared.cardinality() > SHARED_MAX) {
      throw new IllegalArgumentException("too many shared objects");
    }
  }

  /**
   * Anything but a list that was pickled with protocol 4 or 5 counts as one row. Python's {@code
   * pickletools} describes the opcodes.
   */
  static Summary summarize(byte[] pickle) {
    try {
      var in = ByteBuffer.wrap(pickle).order(ByteOrder.LITTLE_ENDIAN);
      return new Pickles(in).read(in.rewind());
    } catch (BufferUnderflowException
        | IllegalArgumentException
        | IndexOutOfBoundsException
        | NoSuchElementException e) {
      return new Summary(1, Digests.ofBytes(pickle, 0, pickle.length));
    }
  }

  private Summary read(ByteBuffer in) {
    while (true) {
      int code = in.get() & 0xff;
      int at = skipArgument(code, in);
      switch (code) {
        case '.' -> {
          if (!isAtBatch() || rows == 0 || in.hasRemaining()) {
            throw new IllegalArgumentException("no list of rows");
          }
          return new Summary(rows, frame.loose.getLast().digest);
        }
        case ']' -> push(0);
        case '(' -> {
          below.push(frame);
          frame = new Frame();
        }
        // PROTO and FRAME.
        case 0x80, 0x95 -> {}
        // MEMOIZE, BINGET and LONG_BINGET.
        case 0x94 -> memo.add(shared.get(memo.size()) ? frame.loose.getLast() : null);
        case 'h', 'j' -> frame.push(memo.get(memoIndex(code, in, at)));
        // APPEND, APPENDS, SETITEM, SETITEMS, ADDITEMS and BUILD.
        case 'a' -> append(pop(1));
        case 'e' -> append(popMark());
        case 's' -> fill(pop(2), 2);
        case 'u' -> fill(popMark(), 2);
        case 0x90 -> fill(popMark(), 1);
        case 'b' -> fill(pop(1), 1);
        // POP and POP_MARK.
        case '0' -> discard(pop(1));
        case '1' -> popMark();
        // TUPLE and FROZENSET.
        case 't', 0x91 -> push(withoutId(popMark()).foldAll(1).ordered);
        default -> {
          int length = in.position() - at;
          long digest = code + (length == 0 ? 0 : Digests.ofBytes(in.array(), at, length));
          Value last = frame.loose.peekLast();
          Value first = null;
          for (int part = parts(code); part > 0; part--) {
            first = frame.loose.removeLast();
            digest = Digests.mix(digest + first.digest);
          }
          Value made = push(digest);
          // SHORT_BINUNICODE, STACK_GLOBAL and REDUCE.
          if (code == 0x8c && length > 0 && in.get(at) == '_') {
            made.text = new String(in.array(), at, length, StandardCharsets.UTF_8);
          } else if (code == 0x93) {
            made.function = last.text;
          } else if (code == 'R' && FILLERS.contains(first.function)) {
            made.function = first.function;
          }
        }
      }
    }
  }

  private boolean isAtBatch() {
    return below.isEmpty() && frame.loose.size() == 1;
  }

  private Frame withoutId(Frame items) {
    Integer place = frame.loose.isEmpty() ? null : MAKERS.get(frame.loose.getLast().function);
    if (place != null) {
      List<Value> arguments = new ArrayList<>(items.loose);
      items.loose.removeLastOccurrence(arguments.get(arguments.size() - place));
    }
    return items;
  }

  private void discard(Frame item) {
    if (FILLERS.contains(item.loose.getLast().function)) {
      fill(item, 1);
    }
  }

  private Value push(long digest) {
    Value value = new Value();
    value.digest = digest;
    frame.push(value);
    return value;
  }

  private Frame pop(int count) {
    Frame top = new Frame();
    while (top.loose.size() < count) {
      top.loose.addFirst(frame.loose.removeLast());
    }
    return top;
  }

  private Frame popMark() {
    Frame top = frame;
    frame = below.pop();
    return top;
  }

  private void append(Frame items) {
    if (isAtBatch()) {
      // Only the order of the rows themselves does not count.
      frame.loose.getLast().digest += items.foldAll(1).sum;
      rows += items.count;
    } else {
      fill(items, 1);
    }
  }

  /** Puts items of so many values each into the container that they lay above. */
  private void fill(Frame items, int width) {
    Value container = frame.loose.getLast();
    container.digest = Digests.mix(container.digest + items.foldAll(width).ordered);
  }

  private static int memoIndex(int code, ByteBuffer in, int at) {
    return code == 'h' ? in.get(at) & 0xff : in.getInt(at);
  }

  /** Returns where it starts. */
  private static int skipArgument(int code, ByteBuffer in) {
    int length = Math.max(0, argumentBytes(code, in));
    int at = in.position();
    in.position(at + length);
    return at;
  }

  private static int argumentBytes(int code, ByteBuffer in) {
    return switch (code) {
      case 0x80, 'K', 'h', 0x82 -> 1;
      case 'M', 0x83 -> 2;
      case 'J', 'j', 0x84 -> 4;
      case 'G', 0x95 -> 8;
      case 'C', 0x8a, 0x8c -> in.get() & 0xff;
      case 'B', 'X', 0x8b -> in.getInt();
      case 0x8d, 0x8e, 0x96 -> (int) in.getLong();
      default -> 0;
    };
  }

  /** How many values an opcode makes its own from. */
  private static int parts(int code) {
    return switch (code) {
      // Numbers.
      case 'K', 'M', 'J', 'G', 0x8a, 0x8b -> 0;
      // Strings and bytes.
      case 'C', 'B', 'X', 0x8c, 0x8d, 0x8e, 0x96 -> 0;
      // Constants, empty containers, and extensions.
      case 'N', 0x88, 0x89, ')', '}', 0x8f, 0x82, 0x83, 0x84 -> 0;
      // TUPLE1.
      case 0x85 -> 1;
      // TUPLE2, STACK_GLOBAL, REDUCE and NEWOBJ.
      case 0x86, 0x93, 'R', 0x81 -> 2;
      // TUPLE3 and NEWOBJ_EX.
      case 0x87, 0x92 -> 3;
      default -> throw new IllegalArgumentException("opcode " + code);
    };
  }
}

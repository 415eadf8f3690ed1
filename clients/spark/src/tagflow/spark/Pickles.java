package tagflow.spark;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NoSuchElementException;
import tagflow.spark.Tally.Summary;

/**
 * Counts the rows in a batch of a Python RDD, and hashes them as {@link Digests} does a JVM's,
 * without making their objects.
 *
 * <p>A batch spells an object that its rows share just once. Each reference to it counts as the
 * object, so that the sum does not depend on how the rows were batched.
 */
final class Pickles {
  private static final class Value {
    long digest;
    long doubles;
  }

  private final List<Value> stack = new ArrayList<>();
  private final List<Value> memo = new ArrayList<>();
  private final Deque<Integer> marks = new ArrayDeque<>();

  /** Of what the current opcode has spelled, or taken off the stack. */
  private long doubles;

  private Pickles() {}

  /**
   * Anything but a list that was pickled with protocol 4 or 5 counts as one row. Python's {@code
   * pickletools} describes the opcodes.
   */
  static Summary summarize(byte[] pickle) {
    try {
      return new Pickles().read(ByteBuffer.wrap(pickle).order(ByteOrder.LITTLE_ENDIAN));
    } catch (BufferUnderflowException
        | IllegalArgumentException
        | IndexOutOfBoundsException
        | NoSuchElementException e) {
      return new Summary(1, Digests.ofBytes(pickle, 0, pickle.length), 0);
    }
  }

  private Summary read(ByteBuffer in) {
    for (int rows = 0; ; ) {
      int code = in.get() & 0xff;
      int argument = Math.max(0, argumentBytes(code, in));
      int at = in.position();
      int depth = stack.size();
      in.position(at + argument);
      doubles = 0;
      switch (code) {
        case 'G' -> {
          long bits = Long.reverseBytes(in.getLong(at));
          doubles = Digests.mix(bits);
          push(Digests.ofRounded(bits));
        }
        case '.' -> {
          if (depth != 1 || rows == 0 || in.hasRemaining()) {
            throw new IllegalArgumentException("no list of rows");
          }
          return new Summary(rows, stack.get(0).digest, stack.get(0).doubles);
        }
        case ']' -> push(0);
        case '(' -> marks.push(depth);
        // PROTO and FRAME.
        case 0x80, 0x95 -> {}
        // MEMOIZE, BINGET and LONG_BINGET.
        case 0x94 -> memo.add(stack.get(depth - 1));
        case 'h' -> recall(in.get(at) & 0xff);
        case 'j' -> recall(in.getInt(at));
        // APPEND and APPENDS.
        case 'a', 'e' -> {
          int below = code == 'a' ? depth - 1 : marks.pop();
          rows += below == 1 ? depth - below : 0;
          fill(below, 1);
        }
        // SETITEMS, ADDITEMS, SETITEM and BUILD.
        case 'u' -> fill(marks.pop(), 2);
        case 0x90 -> fill(marks.pop(), 1);
        case 's' -> fill(depth - 2, 2);
        case 'b' -> fill(depth - 1, 1);
        // POP and POP_MARK.
        case '0' -> popTo(depth - 1);
        case '1' -> popTo(marks.pop());
        // TUPLE and FROZENSET.
        case 't' -> push(popTo(marks.pop()));
        case 0x91 -> push(popItems(marks.pop(), 1));
        default -> {
          long spelled = argument == 0 ? 0 : Digests.ofBytes(in.array(), at, argument);
          push(code + spelled + popTo(depth - parts(code)));
        }
      }
    }
  }

  private void push(long digest) {
    Value value = new Value();
    value.digest = digest;
    value.doubles = doubles;
    stack.add(value);
  }

  private void recall(int index) {
    stack.add(memo.get(index));
  }

  /** Returns a digest of what it took off, and of its order. */
  private long popTo(int depth) {
    long digest = 0;
    while (stack.size() > depth) {
      Value value = stack.remove(stack.size() - 1);
      digest = Digests.mix(digest + value.digest);
      doubles += value.doubles;
    }
    return digest;
  }

  /** The same in any order, for items of so many values each. */
  private long popItems(int depth, int width) {
    long sum = 0;
    while (stack.size() > depth) {
      sum += popTo(stack.size() - width);
    }
    return sum;
  }

  /** Moves what lies above a container into it. */
  private void fill(int depth, int width) {
    Value container = stack.get(depth - 1);
    container.digest += popItems(depth, width);
    container.doubles += doubles;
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
      // Whole numbers.
      case 'K', 'M', 'J', 0x8a, 0x8b -> 0;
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

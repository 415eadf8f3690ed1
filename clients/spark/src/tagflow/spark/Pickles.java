package tagflow.spark;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NoSuchElementException;

/**
 * Counts the rows in a batch of a Python RDD, and sums their numbers, without making their objects.
 *
 * <p>A batch spells an object that its rows share just once. Each reference to it adds its numbers
 * again, so that the sum does not depend on how the rows were batched.
 */
final class Pickles {
  /** With a cycle, the sum depends on which of its objects came first. */
  record Summary(int rows, long sum, boolean hasCycle) {}

  interface Numbers {
    long hash(int offset, int length);
  }

  private static final class Value {
    long sum;
    boolean isShared;
  }

  private final List<Value> stack = new ArrayList<>();
  private final List<Value> memo = new ArrayList<>();
  private final Deque<Integer> marks = new ArrayDeque<>();
  private boolean hasCycle;

  private Pickles() {}

  /**
   * Null unless it is a list that was pickled with protocol 4 or 5. Python's {@code pickletools}
   * describes the opcodes.
   */
  static Summary summarize(byte[] pickle, Numbers numbers) {
    try {
      return new Pickles().read(ByteBuffer.wrap(pickle).order(ByteOrder.LITTLE_ENDIAN), numbers);
    } catch (BufferUnderflowException
        | IllegalArgumentException
        | IndexOutOfBoundsException
        | NoSuchElementException e) {
      return null;
    }
  }

  private Summary read(ByteBuffer in, Numbers numbers) {
    for (int rows = 0; ; ) {
      int code = in.get() & 0xff;
      int argument = Math.max(0, argumentBytes(code, in));
      int at = in.position();
      int depth = stack.size();
      in.position(at + argument);
      switch (code) {
        case 'K', 'M', 'J', 'G', 0x8a, 0x8b -> push(numbers.hash(at, argument));
        case '.' -> {
          return depth == 1 ? new Summary(rows, popTo(0), hasCycle) : null;
        }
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
          fill(below);
        }
        // SETITEMS, ADDITEMS, SETITEM and BUILD.
        case 'u', 0x90 -> fill(marks.pop());
        case 's' -> fill(depth - 2);
        case 'b' -> fill(depth - 1);
        // POP and POP_MARK.
        case '0' -> popTo(depth - 1);
        case '1' -> popTo(marks.pop());
        // TUPLE and FROZENSET.
        case 't', 0x91 -> push(popTo(marks.pop()));
        default -> push(popTo(depth - parts(code)));
      }
    }
  }

  private void push(long sum) {
    Value value = new Value();
    value.sum = sum;
    stack.add(value);
  }

  private void recall(int index) {
    Value value = memo.get(index);
    value.isShared = true;
    stack.add(value);
  }

  /** Returns the sum of what it took off. */
  private long popTo(int depth) {
    long sum = 0;
    while (stack.size() > depth) {
      sum += stack.remove(stack.size() - 1).sum;
    }
    return sum;
  }

  /** Moves what lies above a container into it. */
  private void fill(int depth) {
    long sum = popTo(depth);
    Value container = stack.get(depth - 1);
    container.sum += sum;
    hasCycle |= container.isShared && sum != 0;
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
      // Strings and bytes.
      case 'C', 'B', 'X', 0x8c, 0x8d, 0x8e, 0x96 -> 0;
      // Constants, empty containers, and extensions.
      case 'N', 0x88, 0x89, ']', ')', '}', 0x8f, 0x82, 0x83, 0x84 -> 0;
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

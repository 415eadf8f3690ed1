package tagflow.spark;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.NoSuchElementException;

/**
 * Cuts a batch of a Python RDD into its rows, since the order of a map's input decides the batches.
 *
 * <p>It knows of an opcode only its length and how many values it takes. A row is hashed as the
 * opcodes that make it, with every byte of each. An object that a batch spells only once counts in
 * each row that refers to it. Python's {@code pickletools} describes the opcodes.
 */
final class Pickles {
  /** These bound the memory, and the time for rows that share a large object. */
  private static final int OPCODES_MAX = 1 << 20;

  private static final int REFERENCES_MAX = 1 << 21;
  private static final int STEPS_PER_OPCODE = 16;
  private static final int STEPS_FREE = 1 << 16;

  private static final Op[] NONE = {};

  /** An opcode. One that makes a value stands for it. */
  private static final class Op {
    /** Of its bytes, and of how many values it takes. */
    long digest;

    Op[] takes;

    /** Such as a text or a tuple. Whether equal ones are one object can follow the order of rows. */
    boolean isImmutable;

    /** The next and the last opcode that ran while this value was on top, such as to fill it. */
    Op next;

    Op last = this;

    /** The latest row that has it, and the place that it has there. */
    int row = -1;

    int place;
  }

  private final ByteBuffer in;
  private final Op batch = new Op();
  private final List<Op> stack = new ArrayList<>();
  private final Deque<Integer> marks = new ArrayDeque<>();
  private final List<Op> memo = new ArrayList<>();
  private final List<Op> rows = new ArrayList<>();
  private final Deque<Op> unseen = new ArrayDeque<>();
  private int opcodes;
  private int references;
  private long steps;

  private Pickles(byte[] pickle) {
    in = ByteBuffer.wrap(pickle).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** What is no list in protocol 4 or 5, or is past the bounds, is one row with all of its bytes. */
  static long[] digestsOfRows(byte[] pickle) {
    try {
      return new Pickles(pickle).cut();
    } catch (BufferUnderflowException
        | IllegalArgumentException
        | IndexOutOfBoundsException
        | NoSuchElementException e) {
      return new long[] {Digest.of(pickle, 0, pickle.length, 0)};
    }
  }

  private long[] cut() {
    while (in.get(in.position()) != '.') {
      step();
    }
    require(in.remaining() == 1 && marks.isEmpty() && stack.equals(List.of(batch)));
    long[] digests = new long[rows.size()];
    for (int row = 0; row < digests.length; row++) {
      digests[row] = digestOf(row);
    }
    return digests;
  }

  private void step() {
    int start = in.position();
    int code = in.get() & 0xff;
    int length = argumentBytes(code);
    require(length >= 0);
    in.position(in.position() + length);
    switch (code) {
      // PROTO and FRAME.
      case 0x80, 0x95 -> {}
      case '(' -> marks.push(stack.size());
      // MEMOIZE, BINGET and LONG_BINGET.
      case 0x94 -> memo.add(top());
      case 'h', 'j' -> {
        require(++references <= REFERENCES_MAX);
        stack.add(memo.get(code == 'h' ? in.get(start + 1) & 0xff : in.getInt(start + 1)));
      }
      // APPEND, APPENDS, SETITEM, SETITEMS, ADDITEMS, BUILD and POP leave no value of their own.
      case 'a', 'e', 's', 'u', 0x90, 'b', '0' -> {
        Op op = take(code, start);
        Op value = top();
        if (value == batch) {
          require(code == 'a' || code == 'e');
          Collections.addAll(rows, op.takes);
        } else {
          value.last.next = op;
          value.last = op;
        }
      }
      default -> stack.add(code == ']' && stack.isEmpty() ? batch : take(code, start));
    }
  }

  private Op top() {
    require(marks.isEmpty() || marks.peek() < stack.size());
    return stack.get(stack.size() - 1);
  }

  private Op take(int code, int start) {
    require(++opcodes <= OPCODES_MAX);
    int count = valuesTaken(code);
    var op = new Op();
    op.digest = Digest.of(in.array(), start, in.position() - start, count);
    op.isImmutable =
        switch (code) {
          // A list, a dictionary, a set, a bytearray, or what a call gives.
          case ']', '}', 0x8f, 0x96, 'R', 0x81, 0x92 -> false;
          default -> true;
        };
    op.takes = count == 0 ? NONE : new Op[count];
    while (count > 0) {
      op.takes[--count] = stack.remove(stack.size() - 1);
    }
    return op;
  }

  /**
   * An opcode that comes again counts by its place, so cycles and shared objects are told apart.
   * An immutable value counts as if it were spelled out each time.
   */
  private long digestOf(int row) {
    long digest = 0;
    int places = 0;
    for (unseen.push(rows.get(row)); !unseen.isEmpty(); ) {
      Op op = unseen.pop();
      require(op != batch && ++steps <= STEPS_FREE + (long) STEPS_PER_OPCODE * opcodes + references);
      if (op.row == row) {
        digest = Digest.join(digest, op.place);
        continue;
      }
      if (!op.isImmutable || op.next != null) {
        op.row = row;
        op.place = places++;
      }
      digest = Digest.join(digest, op.next == null ? op.digest : ~op.digest);
      if (op.next != null) {
        unseen.push(op.next);
      }
      for (Op value : op.takes) {
        unseen.push(value);
      }
    }
    return digest;
  }

  private static void require(boolean isPlain) {
    if (!isPlain) {
      throw new IllegalArgumentException("this batch cannot be cut into rows");
    }
  }

  private int argumentBytes(int code) {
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

  private int valuesTaken(int code) {
    return switch (code) {
      // Numbers.
      case 'K', 'M', 'J', 'G', 0x8a, 0x8b -> 0;
      // Strings and bytes.
      case 'C', 'B', 'X', 0x8c, 0x8d, 0x8e, 0x96 -> 0;
      // Constants, empty containers, and extensions.
      case 'N', 0x88, 0x89, ')', ']', '}', 0x8f, 0x82, 0x83, 0x84 -> 0;
      // TUPLE1, APPEND, BUILD and POP.
      case 0x85, 'a', 'b', '0' -> 1;
      // TUPLE2, STACK_GLOBAL, REDUCE, NEWOBJ and SETITEM.
      case 0x86, 0x93, 'R', 0x81, 's' -> 2;
      // TUPLE3 and NEWOBJ_EX.
      case 0x87, 0x92 -> 3;
      // TUPLE, FROZENSET, APPENDS, SETITEMS and ADDITEMS take all above a mark.
      case 't', 0x91, 'e', 'u', 0x90 -> stack.size() - marks.pop();
      default -> throw new IllegalArgumentException("opcode " + code);
    };
  }
}

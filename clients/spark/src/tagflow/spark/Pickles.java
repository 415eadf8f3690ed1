package tagflow.spark;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NoSuchElementException;

/** Counts the rows in a batch of a Python RDD, without making their objects. */
final class Pickles {
  static final int UNKNOWN = -1;

  /** Takes each number's bytes. Strings would not do: a batch may spell a repeated one just once. */
  interface Numbers {
    void take(int offset, int length);
  }

  private Pickles() {}

  /**
   * The length of a list that was pickled with protocol 4 or 5. It follows only the depth of the
   * stack, at whose bottom the list lies. Python's {@code pickletools} describes the opcodes.
   */
  static int length(byte[] pickle, Numbers numbers) {
    try {
      return length(ByteBuffer.wrap(pickle).order(ByteOrder.LITTLE_ENDIAN), numbers);
    } catch (BufferUnderflowException | IllegalArgumentException | NoSuchElementException e) {
      return UNKNOWN;
    }
  }

  private static int length(ByteBuffer in, Numbers numbers) {
    Deque<Integer> marks = new ArrayDeque<>();
    for (int depth = 0, length = 0; ; ) {
      int code = in.get() & 0xff;
      int argument = Math.max(0, argumentBytes(code, in));
      in.position(in.position() + argument);
      switch (code) {
        case 'K', 'M', 'J', 'G', 0x8a, 0x8b -> {
          numbers.take(in.position() - argument, argument);
          depth++;
        }
        case '.' -> {
          return depth == 1 ? length : UNKNOWN;
        }
        case '(' -> marks.push(depth);
        // APPEND and APPENDS.
        case 'a', 'e' -> {
          int below = code == 'a' ? depth - 1 : marks.pop();
          length += below == 1 ? depth - below : 0;
          depth = below;
        }
        // SETITEMS, ADDITEMS and POP_MARK.
        case 'u', 0x90, '1' -> depth = marks.pop();
        // TUPLE and FROZENSET.
        case 't', 0x91 -> depth = marks.pop() + 1;
        default -> depth += pushes(code);
      }
    }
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

  private static int pushes(int code) {
    return switch (code) {
      // Strings and bytes.
      case 'C', 'B', 'X', 0x8c, 0x8d, 0x8e, 0x96 -> 1;
      // Constants, empty containers, and references.
      case 'N', 0x88, 0x89, ']', ')', '}', 0x8f, 'h', 'j', 0x82, 0x83, 0x84 -> 1;
      // PROTO, FRAME, MEMOIZE and TUPLE1.
      case 0x80, 0x95, 0x94, 0x85 -> 0;
      // TUPLE2, STACK_GLOBAL, REDUCE, BUILD, NEWOBJ and POP.
      case 0x86, 0x93, 'R', 'b', 0x81, '0' -> -1;
      // TUPLE3, SETITEM and NEWOBJ_EX.
      case 0x87, 's', 0x92 -> -2;
      default -> throw new IllegalArgumentException("opcode " + code);
    };
  }
}

package io.cutline.joinindex.slab;

import io.cutline.core.memory.ChildPool;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.Packing;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * Writes a run's memory as it is, and reads it back. It is copied and not mapped, since a mapping has no huge pages, and nothing would
 * check a page that came back from the disk.
 */
record RunFile(Blobs blobs, List<Stored> columns) {
    String write(Run run) throws IOException {
        Table table = run.table();
        return blobs.write(out -> {
            out.writeVInt(table.size());
            blobs.put(MemorySegment.ofArray(table.present().toLongArray()), out);
            put(table.members(), out);
            put(table.seqNos(), out);
            for (Stored column : columns) {
                if (column.isText()) {
                    put(table.texts(column), out);
                } else {
                    put(table.codes(column), out);
                }
            }
            blobs.put(run.directory, out);
            blobs.put(run.firsts, out);
        });
    }

    Run read(String name, ChildPool pool) throws IOException {
        NativeMemory memory = new NativeMemory(pool, blobs.bytesOf(name));
        try {
            return blobs.read(name, in -> {
                Table table = new Table(
                        in.readVInt(),
                        BitSet.valueOf(blobs.getLongs(in)),
                        getColumn(in, null, memory),
                        getColumn(in, null, memory),
                        new HashMap<>(),
                        new HashMap<>());
                for (Stored column : columns) {
                    if (column.isText()) {
                        table.uncoded().put(column, getTexts(in, memory));
                    } else {
                        table.coded().put(column, getColumn(in, column.dictionary(), memory));
                    }
                }
                return new Run(table, blobs.get(in, memory::allocate), blobs.get(in, memory::allocate), memory);
            });
        } catch (IOException | RuntimeException | Error e) {
            memory.close();
            throw e;
        }
    }

    private void put(Rows.Texts texts, DataOutput out) throws IOException {
        out.writeByte((byte) (texts instanceof ShortTexts ? 1 : 0));
        if (texts instanceof ShortTexts(BitFields fields, byte[] alphabet)) {
            put(fields, out);
            blobs.put(MemorySegment.ofArray(alphabet), out);
        } else {
            var packed = (PackedTexts) texts;
            put(packed.starts(), out);
            put(packed.ends(), out);
            put(packed.letters(), out);
            blobs.put(MemorySegment.ofArray(packed.alphabet()), out);
        }
    }

    private Rows.Texts getTexts(DataInput in, NativeMemory memory) throws IOException {
        return in.readByte() == 1
                ? new ShortTexts(getFields(in, memory), Blobs.getBytes(in))
                : new PackedTexts(
                        getFields(in, memory), getFields(in, memory), getFields(in, memory), Blobs.getBytes(in));
    }

    private void put(PackedColumn column, DataOutput out) throws IOException {
        Packing packing = column.packing();
        long[] numbers = {packing.base(), packing.step(), packing.highest(), column.min(), column.max()};
        blobs.put(MemorySegment.ofArray(numbers), out);
        blobs.put(packing.table() == null ? MemorySegment.NULL : MemorySegment.ofArray(packing.table()), out);
        blobs.put(column.hasNulls() ? column.nulls() : MemorySegment.NULL, out);
        put(column.packed(), out);
    }

    private PackedColumn getColumn(DataInput in, Dictionary dictionary, NativeMemory memory) throws IOException {
        long[] numbers = blobs.getLongs(in);
        long[] table = blobs.getLongs(in);
        MemorySegment nulls = blobs.get(in, memory::allocate);
        Packing packing = new Packing(numbers[0], numbers[1], numbers[2], table.length == 0 ? null : table);
        return new PackedColumn(
                getFields(in, memory),
                packing,
                nulls.byteSize() == 0 ? null : nulls,
                numbers[3],
                numbers[4],
                dictionary);
    }

    private void put(BitFields fields, DataOutput out) throws IOException {
        blobs.put(fields.memory(), out);
        out.writeVInt(fields.bits());
    }

    private BitFields getFields(DataInput in, NativeMemory memory) throws IOException {
        return new BitFields(blobs.get(in, memory::allocate), in.readVInt());
    }
}

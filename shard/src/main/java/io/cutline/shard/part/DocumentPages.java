package io.cutline.shard.part;

import io.cutline.shard.Version;
import io.cutline.shard.document.Cells;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;

/**
 * {@link Document}s in rising order of sequence number, packed into pages of bytes. They outlive many collections, whose cost goes
 * by the number of objects and references. One thread appends while others read.
 */
final class DocumentPages {
    private static final int SMALLEST_PAGE_BYTES = 512;
    private static final int LARGEST_PAGE_BYTES = 64 << 10;

    /** A node may have thousands of small memtables, so a new page is only this part of what is there. */
    private static final int GROWTH = 16;

    private volatile byte[][] pages = {};
    private volatile long[] seqNos = {};

    /** A page's number, above an offset in it. */
    private volatile long[] places = {};

    private volatile int size;
    private int pageCount;
    private long countedBytes;
    private int openPage;
    private int freeBytes;

    Document add(BytesRef id, Version version, Cells cells) {
        int number = size;
        if (number == seqNos.length) {
            seqNos = Arrays.copyOf(seqNos, Math.max(8, number + number / 2));
            places = Arrays.copyOf(places, seqNos.length);
        }
        seqNos[number] = version.seqNo();
        places[number] = allot(Document.sizeOf(id, version, cells));
        Document document = get(number);
        document.write(id, version, cells);
        size = number + 1;
        return document;
    }

    private long allot(int bytes) {
        countedBytes += bytes + (bytes > LARGEST_PAGE_BYTES ? 0 : bytes / GROWTH);
        if (bytes > freeBytes) {
            int usual = Math.clamp(countedBytes / GROWTH, SMALLEST_PAGE_BYTES, LARGEST_PAGE_BYTES);
            if (bytes > usual / 8) {
                return (long) addPage(bytes) << Integer.SIZE;
            }
            openPage = addPage(usual);
            freeBytes = usual;
        }
        int offset = pages[openPage].length - freeBytes;
        freeBytes -= bytes;
        return (long) openPage << Integer.SIZE | offset;
    }

    private int addPage(int bytes) {
        if (pageCount == pages.length) {
            pages = Arrays.copyOf(pages, Math.max(4, 2 * pageCount));
        }
        pages[pageCount] = new byte[bytes];

        return pageCount++;
    }

    int size() {
        return size;
    }

    /** With a share for what pages leave unused, since writers are paced by this and it must grow evenly. */
    long bytes() {
        return countedBytes;
    }

    Document get(int number) {
        long place = places[number];
        return new Document(pages[(int) (place >>> Integer.SIZE)], (int) place, seqNos[number]);
    }

    long seqNo(int number) {
        return seqNos[number];
    }

    /** How many have a sequence number of at most this. */
    int countThrough(long seqNo) {
        int count = size;
        long[] known = seqNos;
        if (count == 0 || known[count - 1] <= seqNo) {
            return count;
        }
        // No two share a number, and readers are seldom far behind.
        int from = (int) Math.max(0, count - (known[count - 1] - Math.max(seqNo, -1)));
        int found = Arrays.binarySearch(known, from, count, seqNo);
        return found >= 0 ? found + 1 : ~found;
    }
}

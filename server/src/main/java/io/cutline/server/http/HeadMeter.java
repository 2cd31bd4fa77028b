package io.cutline.server.http;

import io.cutline.server.net.Client;
import io.cutline.server.net.Inboxes;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** Follows one connection's codec, and tells its client what that has parsed of a head, or of trailers, whose end has yet to come. */
final class HeadMeter extends ChannelInboundHandlerAdapter {
    private long heldBytes;
    private long toldBytes;

    void add(CharSequence name, CharSequence value) {
        heldBytes += Inboxes.weightOfHeader(name, value);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        heldBytes = 0;
        context.fireChannelRead(message);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (heldBytes != toldBytes) {
            toldBytes = heldBytes;
            context.fireUserEventTriggered(new Client.Unfinished(heldBytes));
        }
        context.fireChannelReadComplete();
    }
}

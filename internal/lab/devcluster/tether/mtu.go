package tether

import "net"

// smallPacket is the most that passes a link with a wrong MTU. A handshake fits.
const smallPacket = 1400

// SetWrongMTU starts or ends the loss of the large packets that the process sends.
func (t *Tether) SetWrongMTU(wrong bool) { t.shared.wrongMTU.Store(wrong) }

// loses reports whether a write goes nowhere: it is large, or follows one that was. Once the MTU is mended such a
// connection is broken, as TCP would have given up on it.
func (c *conn) loses(p []byte) (lost bool, _ error) {
	wrong := c.tether.shared.wrongMTU.Load()
	if wrong && len(p) > smallPacket {
		c.gap.Store(true)
	}
	if lost = c.gap.Load(); lost && !wrong {
		c.Conn.Close()
		return true, net.ErrClosed
	}
	return lost, nil
}

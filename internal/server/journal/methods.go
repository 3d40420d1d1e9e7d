package journal

import (
	"encoding/binary"
	"fmt"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// Release 0.5.0 also calls method 530, and ignores its refusal. No other method may take that number while 0.5.0 is a peer.
var (
	appendMethod    = wire.Method[offerBatch, answerBatch]{ID: 500, Name: "journal.Append", Lane: wire.Bulk, Role: creds.Node, Borrows: true, Inline: true}
	heartbeatMethod = wire.Method[offerBatch, answerBatch]{ID: 501, Name: "journal.Heartbeat", Lane: wire.Control, Role: creds.Node, Inline: true}
	sealMethod      = wire.Method[sealRequest, sealAnswer]{ID: 502, Name: "journal.Seal", Lane: wire.Control, Role: creds.Node}
	fetchMethod     = wire.Method[fetchRequest, fetchAnswer]{ID: 503, Name: "journal.Fetch", Lane: wire.Background, Role: creds.Node}
	pickMethod      = wire.Method[fetchRequest, fetchAnswer]{ID: 508, Name: "journal.Pick", Lane: wire.Background, Role: creds.Node}
)

// maxBatchRecords bounds the records in one message.
var maxBatchRecords = limit.Declare("records in a message", 4096, 2)

// joinRecords lays records out as a payload, without copying them.
func joinRecords(records []volume.Record) (sizes []uint32, parts [][]byte) {
	sizes, parts = make([]uint32, 0, 2*len(records)), make([][]byte, 0, 2*len(records))
	for _, r := range records {
		sizes = append(sizes, uint32(len(r.Header)), uint32(len(r.Payload)))
		parts = append(parts, r.Header, r.Payload)
	}
	return sizes, parts
}

func splitRecords(sizes []uint32, payload []byte) ([]volume.Record, error) {
	records := make([]volume.Record, len(sizes)/2)
	for i := range records {
		header := int(sizes[2*i])
		end := header + int(sizes[2*i+1])
		if end > len(payload) {
			return nil, wire.Errorf(wire.Invalid, "a journal message is shorter than its records")
		}
		records[i] = volume.Record{Header: payload[:header:header], Payload: payload[header:end:end]}
		payload = payload[end:]
	}
	return records, nil
}

// A mark is stored as its stream's note, under the volume's format version. Its number comes first, to be read cheaply.
const markNumberSize = 8

func (m *mark) note() ([]byte, error) {
	return m.MarshalMsg(binary.LittleEndian.AppendUint64(nil, m.Number))
}

func markNumber(note []byte) uint64 {
	if len(note) < markNumberSize {
		return 0
	}
	return binary.LittleEndian.Uint64(note)
}

// markOf returns the mark in a note, or nil if there is none.
func markOf(note []byte) (*mark, error) {
	if markNumber(note) == 0 {
		return nil, nil
	}
	m := new(mark)
	if _, err := m.UnmarshalMsg(note[markNumberSize:]); err != nil {
		return nil, fmt.Errorf("a stored start record cannot be read: %w", err)
	}
	return m, nil
}

package inventory

import (
	"encoding/base64"
	"encoding/json"
	"strconv"
	"strings"
	"time"
)

// AppendJSON adds what json.Marshal gives, which took a third of the time of `shoal find --json`.
func (r *Record) AppendJSON(to []byte) []byte {
	text := func(key, value string) {
		if to = append(to, key...); strings.ContainsFunc(value, needsEscape) {
			quoted, _ := json.Marshal(value) // Any string has an encoding.
			to = append(to, quoted...)
		} else {
			to = append(append(append(to, '"'), value...), '"')
		}
	}
	number := func(key string, value uint64) { to = strconv.AppendUint(append(to, key...), value, 10) }
	if text(`{"path":`, r.Path); len(r.Raw) > 0 {
		text(`,"path_bytes":`, base64.StdEncoding.EncodeToString(r.Raw))
	}
	text(`,"type":`, r.Type)
	number(`,"bytes":`, uint64(r.Bytes))
	number(`,"allocated_bytes":`, uint64(r.Allocated))
	number(`,"uid":`, uint64(r.UID))
	text(`,"user":`, r.User)
	number(`,"gid":`, uint64(r.GID))
	number(`,"mode":`, uint64(r.Mode))
	number(`,"links":`, uint64(r.Links))
	number(`,"inode":`, r.Inode)
	to = r.Mtime.AppendFormat(append(to, `,"mtime":"`...), time.RFC3339Nano)
	to = r.Ctime.AppendFormat(append(to, `","ctime":"`...), time.RFC3339Nano)
	return append(to, `"}`...)
}

func needsEscape(r rune) bool {
	return r < ' ' || r > '~' || r == '"' || r == '\\' || r == '<' || r == '>' || r == '&'
}

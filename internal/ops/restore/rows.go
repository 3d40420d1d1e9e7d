package restore

import (
	"cmp"
	"slices"
)

// sortedRows is a state in memory, so that many passes over it read its runs once. It is a namespace.Map.
type sortedRows []row

type row struct {
	key   string
	value []byte
}

// add takes the keys in order. It doubles the room, since append would copy millions of rows five times over.
func (rows *sortedRows) add(key string, value []byte) {
	if len(*rows) == cap(*rows) {
		*rows = slices.Grow(*rows, len(*rows))
	}
	*rows = append(*rows, row{key, value})
}

func (rows sortedRows) seek(key string) (int, bool) {
	return slices.BinarySearchFunc(rows, key, func(r row, key string) int { return cmp.Compare(r.key, key) })
}

func (rows sortedRows) Get(key string) ([]byte, error) {
	if i, found := rows.seek(key); found {
		return rows[i].value, nil
	}
	return nil, nil
}

func (rows sortedRows) Scan(from, to string, fn func(key string, value []byte) bool) error {
	for i, _ := rows.seek(from); i < len(rows) && rows[i].key < to && fn(rows[i].key, rows[i].value); {
		i++
	}
	return nil
}

func (rows sortedRows) walk(from, to string, fn func(key string, value []byte)) error {
	return rows.Scan(from, to, func(key string, value []byte) bool {
		fn(key, value)
		return true
	})
}

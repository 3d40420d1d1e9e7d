package inventory

import (
	"errors"
	"fmt"
	"os"

	"github.com/parquet-go/parquet-go"
)

// A row group is held in memory, compressed, until it is full.
const rowsPerGroup, rowsPerWrite = 1 << 17, 512

// Parquet is a file of records. It gets its name only once it is whole, so it never spoils an earlier one.
type Parquet struct {
	name   string
	file   *os.File
	writer *parquet.GenericWriter[Record]
	rows   []Record
}

// CreateParquet begins a file beside the one with a name. Follow it with Close or Discard.
func CreateParquet(name string) (*Parquet, error) {
	if old, err := os.Lstat(name); err == nil && !old.Mode().IsRegular() {
		return nil, fmt.Errorf("%q is no regular file: give the inventory another name", name)
	}
	file, err := createLike(fmt.Sprintf("%s.%d.partial", name, os.Getpid()), name)
	if err != nil {
		return nil, fmt.Errorf("the inventory cannot be made: %w", err)
	}
	writer := parquet.NewGenericWriter[Record](file, parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(rowsPerGroup))
	return &Parquet{name: name, file: file, writer: writer}, nil
}

// Add appends a record.
func (p *Parquet) Add(r Record) error {
	if p.rows = append(p.rows, r); len(p.rows) < rowsPerWrite {
		return nil
	}
	return p.write()
}

func (p *Parquet) write() error {
	_, err := p.writer.Write(p.rows)
	p.rows = p.rows[:0]
	return err
}

// Close ends the file, and returns where it is. One that is not whole can be read, but keeps its temporary name.
func (p *Parquet) Close(whole bool) (at string, _ error) {
	if err := errors.Join(p.write(), p.writer.Close(), p.file.Sync(), p.file.Close()); err != nil {
		p.Discard()
		return "", fmt.Errorf("the inventory cannot be written: %w", err)
	} else if !whole {
		return p.file.Name(), nil
	}
	return p.name, os.Rename(p.file.Name(), p.name)
}

// Discard removes what has been written.
func (p *Parquet) Discard() {
	p.file.Close()
	os.Remove(p.file.Name())
}

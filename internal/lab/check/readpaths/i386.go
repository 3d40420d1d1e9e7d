package readpaths

import (
	"debug/elf"
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// The 32-bit caller is spelt out here, so that a check needs neither a compiler nor a second binary.
const (
	origin32  = 0x0804_8000
	headers32 = 52 + 32
	// segment32 leaves room for the stack, which starts at 0x0805_8000.
	segment32 = 0x11000
	fault32   = origin32 + headers32 + 0x3a
)

var code32 = []byte{
	0xbc, 0x00, 0x80, 0x05, 0x08, // 00 next:  mov esp, 0x08058000
	0xb8, 3, 0, 0, 0, //             05        mov eax, read
	0x31, 0xdb, //                   0a        xor ebx, ebx
	0x89, 0xe1, //                   0c        mov ecx, esp
	0xba, 32, 0, 0, 0, //            0e        mov edx, 32
	0xcd, 0x80, //                   13        int 0x80
	0x39, 0xd0, //                   15        cmp eax, edx
	0x75, 0x28, //                   17        jne exit
	0x61,       //                   19        popa
	0x85, 0xc0, //                   1a        test eax, eax
	0x74, 0x04, //                   1c        jz move
	0xcd, 0x80, //                   1e        int 0x80
	0xeb, 0x02, //                   20        jmp reply
	0xf3, 0xa4, //                   22 move:  rep movsb
	0x50,             //             24 reply: push eax
	0xb8, 4, 0, 0, 0, //             25        mov eax, write
	0xbb, 1, 0, 0, 0, //             2a        mov ebx, 1
	0x89, 0xe1, //                   2f        mov ecx, esp
	0xba, 4, 0, 0, 0, //             31        mov edx, 4
	0xcd, 0x80, //                   36        int 0x80
	0xeb, 0xc6, //                   38        jmp next
	0xb8, 0xf2, 0xff, 0xff, 0xff, // 3a fault: mov eax, -EFAULT
	0xeb, 0xe3, //                   3f        jmp reply
	0xb8, 1, 0, 0, 0, //             41 exit:  mov eax, exit
	0xcd, 0x80, //                   46        int 0x80
}

func program32() []byte {
	size := uint32(headers32 + len(code32))
	program, _ := binary.Append(nil, binary.LittleEndian, struct { // its size is fixed
		elf.Header32
		elf.Prog32
	}{
		elf.Header32{
			Ident: [16]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS32), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)},
			Type:  uint16(elf.ET_EXEC), Machine: uint16(elf.EM_386), Version: uint32(elf.EV_CURRENT),
			Entry: origin32 + headers32, Phoff: 52, Ehsize: 52, Phentsize: 32, Phnum: 1,
		},
		elf.Prog32{Type: uint32(elf.PT_LOAD), Vaddr: origin32, Filesz: size, Memsz: segment32, Flags: uint32(elf.PF_R | elf.PF_W | elf.PF_X), Align: pageSize},
	})
	return append(program, code32...)
}

// catchFaults32 makes SIGBUS a jump to fault32. That never returns, so the signal must not be blocked meanwhile.
func (c *caller) catchFaults32() error {
	const noDefer = 0x4000_0000
	_, err := c.call(trap{i386: 67}, word(unix.SIGBUS), c.put(argsAt, [4]uint32{fault32, 0, noDefer, 0})) // sigaction
	return err
}

func (c *caller) exchange32(o order) (int64, error) {
	type registers struct{ EDI, ESI, EBP, _, EBX, EDX, ECX, EAX uint32 } // in the order of popa
	arg := func(i int) uint32 { return uint32(o.args[i]) }
	r := registers{EAX: uint32(o.trap.i386), EBX: arg(0), ECX: arg(1), EDX: arg(2), ESI: arg(3), EDI: arg(4), EBP: arg(5)}
	if o.trap == (trap{}) {
		r = registers{EDI: arg(0), ESI: arg(1), ECX: arg(2)}
	}
	var result uint32
	err := binary.Write(c.orders, binary.LittleEndian, r)
	if err == nil {
		err = binary.Read(c.results, binary.LittleEndian, &result)
	}
	const firstErrno = 1<<32 - 4095
	if result >= firstErrno {
		return int64(int32(result)), err
	}
	return int64(result), err
}

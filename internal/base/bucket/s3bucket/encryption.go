package s3bucket

import (
	"fmt"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// Encryption asks the store to encrypt what it is sent. Reading needs no such request. The zero Encryption asks nothing.
type Encryption struct {
	Method string // AES256 or aws:kms
	Key    string // of the key service; it implies aws:kms
}

func (e Encryption) validate() error {
	switch method := types.ServerSideEncryption(e.Method); {
	case method == "" || method == types.ServerSideEncryptionAwsKms:
		return nil
	case method != types.ServerSideEncryptionAes256:
		return fmt.Errorf("%q is not a method of encryption: give --sse AES256 or --sse aws:kms", e.Method)
	case e.Key != "":
		return fmt.Errorf("%s uses the store's own key: leave out --sse-key, or give --sse aws:kms", e.Method)
	}
	return nil
}

func (e Encryption) request(in *s3.PutObjectInput) {
	if in.ServerSideEncryption = types.ServerSideEncryption(e.Method); e.Key != "" {
		in.ServerSideEncryption, in.SSEKMSKeyId = types.ServerSideEncryptionAwsKms, &e.Key
	}
}

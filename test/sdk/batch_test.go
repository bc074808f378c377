package sdk

import (
	"io"
	"strings"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

func (s suite) testBatch(t *testing.T) {
	line := `{"custom_id":"1","method":"POST","url":"/v1/completions","body":{"model":"sim","prompt":"Hi",` +
		string(shortReply.AppendField(nil)) + "}}"
	file, err := s.first.Files.New(s.ctx, openai.FileNewParams{
		File: strings.NewReader(line), Purpose: openai.FilePurposeBatch, ExpiresAfter: openai.FileNewParamsExpiresAfter{Seconds: 3600},
	})
	testutil.RequireNoError(t, err)
	testutil.ExpectEqual(t, "lifetime of the file", 3600, file.ExpiresAt-file.CreatedAt)
	batch, err := s.second.Batches.New(s.ctx, openai.BatchNewParams{
		InputFileID: file.ID, Endpoint: openai.BatchNewParamsEndpointV1Completions,
		CompletionWindow: openai.BatchNewParamsCompletionWindow24h,
	})
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, "the batch completes", func() bool {
		batch, err = s.first.Batches.Get(s.ctx, batch.ID)
		testutil.RequireNoError(t, err)
		return batch.Status == openai.BatchStatusCompleted
	})
	response, err := s.second.Files.Content(s.ctx, batch.OutputFileID)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	record, err := io.ReadAll(response.Body)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, simtext.VerifyText(shortReply, gjson.GetBytes(record, "response.body.choices.0.text").Str))
}

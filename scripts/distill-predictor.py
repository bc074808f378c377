#!/usr/bin/env python3
"""Writes model-labelled prompts for `lengthwise train --synthetic`.

Fine-tunes a small transformer, the teacher, on the training split of a log of
{"prompt", "output_tokens"} rows, and labels recombinations of that split's prompts with it.
The held-out split is never read. Needs torch and transformers. See docs/predictor.md.
"""

import argparse
import gzip
import json
import math
import random
import re
import sys
import zlib

import torch
from transformers import AutoModel, AutoTokenizer

EPOCH_COUNT = 3
BATCH_SIZE = 32
HEAD_TOKEN_COUNT = 72
TAIL_TOKEN_COUNT = 24
# Few distinct tensor shapes keep the CPU kernel cache effective.
PADDING_MULTIPLE = 16
LABELING_CHUNK_SIZE = 8192
NEIGHBOR_COUNT = 30
LENGTH_OFFSET = 15
LOG_LENGTH_CENTER = 4.7


def is_held_out(prompt):
    """Mirrors the split of internal/tools/training/log.go for rows without a group field."""
    group = prompt.split("[Requirements]")[0].split("\nAssistant:")[0].strip()
    return zlib.crc32(group.encode()) % 5 == 0


def split_batches(items):
    return [items[start : start + BATCH_SIZE] for start in range(0, len(items), BATCH_SIZE)]


class Teacher(torch.nn.Module):
    """Regresses the logarithm of the reply length on the mean of an encoder's outputs."""

    def __init__(self, model_name):
        super().__init__()
        self.tokenizer = AutoTokenizer.from_pretrained(model_name)
        self.encoder = AutoModel.from_pretrained(model_name, hidden_dropout_prob=0.0, attention_probs_dropout_prob=0.0)
        self.encoder.get_input_embeddings().requires_grad_(False)
        self.head = torch.nn.Linear(self.encoder.config.hidden_size, 1)

    def encode_prompts(self, prompts):
        texts = [prompt.replace("\n\n", " [SEP] ") for prompt in prompts]
        sequences = self.tokenizer(texts, verbose=False)["input_ids"]
        return [ids[:HEAD_TOKEN_COUNT] + ids[HEAD_TOKEN_COUNT:][-TAIL_TOKEN_COUNT:] for ids in sequences]

    def forward(self, sequences):
        width = math.ceil(max(map(len, sequences)) / PADDING_MULTIPLE) * PADDING_MULTIPLE
        input_ids = torch.tensor([ids + [0] * (width - len(ids)) for ids in sequences])
        mask = (input_ids > 0).long()
        with torch.autocast("cpu", torch.bfloat16):
            outputs = self.encoder(input_ids=input_ids, attention_mask=mask).last_hidden_state
        return self.head((outputs.float() * mask[..., None]).sum(1) / mask.sum(1, keepdim=True))[:, 0]

    def fit_rows(self, rows):
        targets = [math.log(row["output_tokens"] + LENGTH_OFFSET) - LOG_LENGTH_CENTER for row in rows]
        samples = list(zip(self.encode_prompts([row["prompt"] for row in rows]), targets))
        optimizer = torch.optim.AdamW([{"params": part.parameters()} for part in (self.encoder, self.head)], fused=True)
        step_count = EPOCH_COUNT * len(split_batches(samples))
        schedule = torch.optim.lr_scheduler.OneCycleLR(
            optimizer, [1.5e-4, 1e-3], step_count, pct_start=0.1, anneal_strategy="linear", cycle_momentum=False
        )
        for epoch in range(EPOCH_COUNT):
            samples.sort(key=lambda sample: len(sample[0]) + random.random() * 4)
            batches = split_batches(samples)
            random.shuffle(batches)
            for batch in batches:
                sequences, batch_targets = zip(*batch)
                optimizer.zero_grad()
                torch.nn.functional.smooth_l1_loss(self(sequences), torch.tensor(batch_targets), beta=0.4).backward()
                optimizer.step()
                schedule.step()
            print(f"finished epoch {epoch + 1} of {EPOCH_COUNT} on {len(rows)} rows", file=sys.stderr)

    @torch.inference_mode()
    def label_prompts(self, prompts):
        samples = sorted(zip(self.encode_prompts(prompts), prompts), key=lambda sample: len(sample[0]))
        for batch in split_batches(samples):
            sequences, batch_prompts = zip(*batch)
            for prompt, output in zip(batch_prompts, self(sequences).tolist()):
                token_count = max(1, round(math.exp(output + LOG_LENGTH_CENTER) - LENGTH_OFFSET))
                yield {"prompt": prompt, "output_tokens": token_count}


class PromptGenerator:
    """Splices instructions, swaps payloads and replaces words with their neighbors in the teacher's vocabulary."""

    def __init__(self, rows, teacher):
        self.parts = [row["prompt"][:1500].partition("\n\n") for row in rows]
        self.payloads = [payload for _, _, payload in self.parts if payload]
        vocabulary = teacher.tokenizer.get_vocab()
        words = sorted(word for word in vocabulary if re.fullmatch("[a-z]{3,}", word))
        embeddings = teacher.encoder.get_input_embeddings().weight.detach()
        vectors = torch.nn.functional.normalize(embeddings[[vocabulary[word] for word in words]])
        nearest = torch.cat([(chunk @ vectors.T).topk(NEIGHBOR_COUNT + 1).indices for chunk in vectors.split(1024)])
        self.neighbors = {word: [words[index] for index in row[1:]] for word, row in zip(words, nearest.tolist())}

    def generate_prompt(self):
        instruction, separator, payload = random.choice(self.parts)
        if random.random() < 0.4:
            first, second, fraction = instruction.split(" "), random.choice(self.parts)[0].split(" "), random.random()
            instruction = " ".join(first[: 1 + int(len(first) * fraction)] + second[1 + int(len(second) * fraction) :])
        if payload and random.random() < 0.4:
            payload = random.choice(self.payloads)
        probability = random.choice([0.05, 0.15, 0.3])
        return re.sub("[A-Za-z]+", lambda match: self.replace_word(match[0], probability), instruction + separator + payload)

    def replace_word(self, word, probability):
        if random.random() >= probability or word.lower() not in self.neighbors:
            return word
        return self.neighbors[word.lower()][int(NEIGHBOR_COUNT * random.random() ** 2)]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log", help="JSON Lines file, plain or .gz")
    parser.add_argument("--count", type=int, default=15 * LABELING_CHUNK_SIZE, help="number of rows to write to standard output")
    parser.add_argument("--teacher", default="sentence-transformers/all-MiniLM-L6-v2", help="BERT-style model name or directory")
    arguments = parser.parse_args()
    random.seed(1)
    torch.manual_seed(1)
    with (gzip.open if arguments.log.endswith(".gz") else open)(arguments.log, "rt", encoding="utf-8-sig") as file:
        rows = [json.loads(line) for line in file if line.strip()]
    if any("group" in row or "prompt" not in row or "output_tokens" not in row for row in rows):
        parser.error("every row must have prompt and output_tokens, and no group")
    rows = [row for row in rows if not is_held_out(row["prompt"])]
    teacher = Teacher(arguments.teacher)
    teacher.fit_rows(rows)
    generator = PromptGenerator(rows, teacher)
    teacher.encoder.to(torch.bfloat16)
    for start in range(0, arguments.count, LABELING_CHUNK_SIZE):
        prompts = [generator.generate_prompt() for _ in range(min(LABELING_CHUNK_SIZE, arguments.count - start))]
        for row in teacher.label_prompts(prompts):
            print(json.dumps(row))


if __name__ == "__main__":
    main()
